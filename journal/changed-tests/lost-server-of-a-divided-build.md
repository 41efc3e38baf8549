# The wait after a lost server of a divided build

`DividedBuildTest.aServerThatIsLost…` failed twice on a busy machine, in its check that no server keeps a writer open.

The test cuts one server off in mid-build. If that server had opened its writer by then, the origin's word to end the build never reaches it, and it gives the build up after 20 s of silence, as it should. The test waited 10 s, so it passed only if the server had not got that far.

With a server down it now waits those 20 s and the same 10. The other cases still wait 10.
