# With an idle feed, the second night's build is refused (open)

- **Found by** an independent test of builds.
- **How it showed:** An hourly build added a row that the nightly job by offsets lacks. No record came between two nights, and the second got `base_replaced`. The later offsets that it advises do not exist. Release 0.4.0 published it.
- **Cause:** With no later change, the stamp never passes the hourly build, whose row must be kept. It comes from the version before the first night, which is no longer stored. Nothing records that the first night left the row out too, so that the newest version has it intact.
- **Tried on paper:** Taking the row from the newest version. That [keeps a bad first run's tags](kept-edits-reached-too-far.md).
- **Left to try:** Have a whole build record which kept rows it merged into. No code has been tried.
- **Way round:** Give the row in the build. Nothing is lost by the refusal.
- **Test:** `LineageTest.butNotIfEveryNightLeftItOut` is expected to fail.
