# An outbox misread a token's file that has an access list

Found by a model that had not written the code.

A user whom `setfacl` had let read the token got 401, and a member of the file's group, who could not read it, was served. With an access list, the group's bits in the mode are only its mask.

The outbox now reads the list. `TestATokensReadersAreThoseOfItsAccessList` checks it. A list that denies one user what that user's group may do is not heeded.
