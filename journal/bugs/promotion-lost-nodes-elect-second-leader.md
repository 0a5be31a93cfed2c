# Two lost nodes elected a second leader after a promotion

- **Found by:** a model that compared the documents with the promises.
- **Symptom:** Both lost nodes were replaced on other addresses. They then started on their old data and elected a leader of their own, although they reached the survivor. Health reported nothing.
- **Cause:** A node answers on a connection of its own, to the address in its topology. The survivor's answers, which would have been witnesses of the promotion, went to the replacements.
  A plan only travelled from the connecting node to the accepting one. With several broker groups, the next group was a witness already.
