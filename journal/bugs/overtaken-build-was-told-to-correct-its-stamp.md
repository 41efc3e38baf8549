# A build that another had overtaken was told to correct its stamp

**Found by** the model of builds, in CI.

**How it showed.** Two jobs took cuts two changes apart, and the later one published first. The other was rightly refused, but with `wrong_stamp`, where the manual promises `base_replaced`.

**Cause.** The audit's verdict came first. It presumes that a stamp behind the newest version's is wrong, unless the rows show otherwise.

**Fix.** For a stamp that names its cut, the exact check of later versions now comes before that presumption.

**Test.** `LineageTest.oneFromALaterCutIsNamedEvenIfTheRowsDoNotShowWhichIsOlder`.
