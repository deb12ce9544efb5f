# Tables that were read wrongly in silence

**An unclosed quotation mark** made Arrow take the following rows for one note: 14 pairs of 40 were read. Forbidding line breaks in values would refuse
honest notes. So when a file has fewer rows than lines, each quoted value that spans lines is examined. It is refused if it does not end at a
delimiter, or if one of its lines has the header's number of fields and two numbers. Other files pay only for counting their lines.

**Blocks 0, 5, 10** could be minutes, or every fifth block. Dividing by the common step would be right only for the first, so they are refused.
Times have no such doubt. Their commonest step is the block, and a time off that grid is refused.

**`analyze` once aborted at exit**, in about 1,900 runs. The message fits a thread that asks for the GIL while Python exits, and Arrow's threads did
hold two Python objects: the file's bytes and the handler for ragged rows. They now hold neither. This is a guess at the cause. A script that only read a file
in the old way and exited did not abort in 900 runs on one or two crowded cores.
