# Two rebuilds made a group of five acknowledge at two copies

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Two of five nodes started on empty disks together. In 4 of 31 rounds the group had three voters for about 50 ms, and it acknowledged a send while three nodes were dead.
- **Cause:** A rebuilt node takes two membership changes: its old directory leaves, and its new one joins. The leader could begin the second node's exchange between the first one's changes.
- **Fix:** An old directory leaves only an odd number of voters, which keeps the size of the majority. The leader does not know the group's configured size, and this rule does not need it.
- **Test:** `MembershipTest#groupOfFiveKeepsAMajorityOfThreeWhileTwoNodesAreRebuilt`. One of its 20 seeds fails without the fix.
- **Cost:** If the first node fails between its changes, the second does not vote until that one returns or is replaced. The group then needs all three other nodes.
