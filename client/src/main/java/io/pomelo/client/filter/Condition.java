package io.pomelo.client.filter;

import java.util.List;

/** A compiled condition. */
@FunctionalInterface
non-sealed interface Condition extends Operand {
  Truth evaluate(Evaluation evaluation);

  default Condition negate() {
    return evaluation -> evaluate(evaluation).negate();
  }

  /** Joins {@code terms} with OR if {@code decisiveValue} is true, and with AND if it is false. */
  static Condition join(List<Condition> terms, Truth decisiveValue) {
    return evaluation -> {
      Truth result = decisiveValue.negate();
      for (Condition term : terms) {
        Truth value = term.evaluate(evaluation);
        if (value == decisiveValue) {
          return value;
        }
        result = value == Truth.UNKNOWN ? value : result;
      }
      return result;
    };
  }
}
