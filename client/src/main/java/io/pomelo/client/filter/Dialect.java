package io.pomelo.client.filter;

/** The two meanings of one syntax. {@link Conditions} implements the differences. */
enum Dialect {
  /** Numbers are exact decimals, and an absent or non-numeric property makes its term unknown. */
  NATIVE,
  /** A property must parse as the type of its literal, or the whole filter fails. */
  ROCKETMQ
}
