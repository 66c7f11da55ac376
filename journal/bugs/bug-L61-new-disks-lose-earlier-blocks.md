# L61: replaced disks lost the blocks of a longer retention

**Who found it.** The test of the fixes of losses.

**How it showed.** After the retention went from 1,000 to 100, four disks were replaced in turn. None fetched a certified block that its peers still owed.

**Cause.** A listed header was judged by the present retention.

**Fix.** A list states such a block's retention, and the copy keeps it. A node believes that once an honest peer has listed any such block. Believing one peer within a bounded room failed the model check: a liar could hold up the node's drain.

**Tests.** `new_disks_take_an_earlier_published_block_back_for_its_whole_term`.

**Cost.** After a real lowering, a liar can lengthen the copies that an emptied node makes.
