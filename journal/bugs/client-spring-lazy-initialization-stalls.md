# Lazy initialization skipped listeners and checks

- **Found by:** an independent model that tested the native client.
- **Symptom:** With `spring.main.lazy-initialization`, no listener started and no check was answered.
- **Cause:** The scan saw only a bean's declared interface, and `PomeloTransactions` was lazy.
- **Fix:** A post-processor starts the listeners of beans that are created later, and `PomeloTransactions` is never lazy.
- **Test:** `LifecycleTest`. The first case passes.
- **Elsewhere:** The same post-processor covers a single `@Lazy` bean.
- **Attempts and cost:** A lazy bean whose declared type hides its listener, and which nothing uses, is never created. Its class cannot be
  known.
