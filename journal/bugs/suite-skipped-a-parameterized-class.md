# The suite skipped a parameterized class in silence

- **Found by** noticing that a run had about 40 tests fewer than the one before.
- **Cause:** New times had `OtherLanguagesTest` split into two parts. The methods of a parameterized class are in no plan, so neither part took them.
- **Fix:** They go to the first part.
- **Test:** `SuiteTest.soDoThoseOfAParameterizedClass`.
