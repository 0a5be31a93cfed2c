# A paused group received the retries of a new retry topic

- **Found by:** A model that wrote the [check of the release's last features](../release-features-check.md).
- **Symptom:** A running call failed after `consumer-group pause`, and the handler was called again during the pause, as often as it failed.
- **Cause:** The pause marks the existing subscriptions. A group's first failure creates its retry topic and the subscription to it.
- **Fix:** That subscription starts paused if all of the group's others are. So that `--topic` leaves none behind, the retry topic is paused with the last other topic, and resumed with any.
- **Limit:** While another topic of the group runs, the retries of a paused one continue, because all share one retry topic.
- **Tests:** `PauseScenarioTest#retryTopicIsPausedWhileAllOtherTopicsAre` and `PauseTest#callThatFailsDuringThePauseIsRetriedAfterTheResumption`.
