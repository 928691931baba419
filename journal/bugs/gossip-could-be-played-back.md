# Gossip and greetings could be played back

An independent review found it in the manual, which admitted it. A recorded packet opened again, so it could raise an old suspicion, keep a dead machine alive, or add one that had gone.
A recorded greeting took one of a listener's 2,048 places each time that it was repeated.

## Fix

A packet now has its sender's id, a stamp from that sender's steady clock, and its receiver's id. The receiver remembers each sender's stamps within 5 s of the latest, and takes no older one.
Ids are drawn at each start, so a successor on the same port takes nothing that was made for its predecessor. Calendar times were no option, since a job must run on machines whose clocks differ.

A `Hello` is sent to an address, with no id. A new daemon has no memory of stamps, so it sends such a packet back, and takes it only when its living sender has addressed it anew.
That costs one round trip for each address that a joining machine tries. Other messages are not treated so, since some must arrive over a link that works only one way.

A listener remembers the tags of its last 100,000 to 200,000 welcome greetings.

## Tests

`datagram::a_packet_opens_once_in_any_order_and_never_for_its_receivers_successor`, the test after it, and `connection::a_recorded_greeting_is_hung_up_on_with_no_reply`, in `regrow-transport`.
