package io.pomelo.client.filter;

/** A value of SQL's three-valued logic. */
enum Truth {
  FALSE,
  UNKNOWN,
  TRUE;

  static Truth of(boolean value) {
    return value ? TRUE : FALSE;
  }

  Truth negate() {
    return this == UNKNOWN ? UNKNOWN : of(this == FALSE);
  }
}
