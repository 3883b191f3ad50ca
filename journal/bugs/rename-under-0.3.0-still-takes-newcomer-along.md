# Rename under 0.3.0 still takes newcomer along

**Open.** Found by a model testing 0.3.0 and its fixes. After upgrading from 0.3.0, have the directory send everyone again, or whoever enrols under a renamed person's unused former name can be offboarded with that person.

**Harm.** a newcomer's laptop is locked when someone else leaves, and is due for offboarding.

**Cause.** `freeUnused` runs only when a record is edited, so records that 0.3.0 wrote keep their unused names. It could run over all records once the hubs answer after a start.

**How often.** always, if the rename was under 0.3.0 and the newcomer enrols before the directory sends either of them.

**Test.** [Its script](../../test/known/testdata/rename-under-0.3.0-still-takes-newcomer-along.py) is expected to fail.
