# Safeguards by default

A `set_retention` without `only_backed_up` turned that off, because the field was a plain boolean. Reading every command for the same fault found one more: `add_validator` with a new address and no `replica` made a replica a voter. Both fields now have three states, and one that is left out stays as it is. The other fields that can be left out either keep their value already or fall to the safe side.

- **The limits still fall to "none" when left out.** To keep them would have read better. But a program written for 0.1.0 stops deletion by sending `{}`, and would have gone on losing records with a success for an answer.
- **Pointers in Go, at the price of a compile error.** A second field, such as `ignore_backup`, would have left `"only_backed_up": false` without effect, and that is how a script says "off".
- **The old meaning stays below level 2**, as old and new validators must apply an entry alike. There the validator that takes the command writes the present value into it.
- **The command line asks, and the API does not.** A program cannot answer a question, and a refusal would break every one that sets a retention. It can count first with `preview_retention`.
