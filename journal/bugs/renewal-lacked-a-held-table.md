# A node took renewed credentials that lacked its table

- **Found by** an independent test under stress.
- **How it showed:** It was cut off when its parents next restarted.
- **Cause:** Tables were checked only at the start.
- **Fix:** Each reload checks them.
- **Test:** `TableGrantsTest.aRenewalThatLacksAHeldTableIsPassedOver`.
