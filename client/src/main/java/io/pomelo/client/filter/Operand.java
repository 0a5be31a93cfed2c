package io.pomelo.client.filter;

/** A parsed part of a filter. */
sealed interface Operand permits Operand.Property, Operand.Text, Operand.Numeral, Condition {
  record Property(String name) implements Operand {}

  record Text(String value) implements Operand {}

  /** A numeric literal, with the type as which a property is compared with it. */
  record Numeral(String text, NumberType type) implements Operand {}
}
