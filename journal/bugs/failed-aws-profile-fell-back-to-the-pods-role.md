# A failed AWS profile fell back to the pod's role

**Found by:** An independent test with other people's tools.

**How it showed:** `AWS_PROFILE` named a profile whose process failed. `publish` signed as the container, and exited with 0.

**Cause:** The library's chain goes on after any failure. So it also went past a misspelt profile, a web identity and a container's endpoint.

**Fix:** `ChosenCredentials` picks the first source that is set up, and reports its error. A profile that names no credentials still leaves them to the pod.

**Test:** `ChosenCredentialsTest`.
