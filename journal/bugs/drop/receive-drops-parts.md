# `receive` said "Received" and threw files away

**Found by** the model tester for connectors, and the model tester for use in the field.

**How it showed.** A form with a file named `notes\`, with `filename*=` alone, with an unquoted name, or from
curl's `-F f=@a,b` got 200. The file was not stored, and nothing was logged. Text fields vanished too.

**Cause.** Two steps each took "not understood" for "not there". Beast's `param_list` follows HTTP's grammar,
where a backslash escapes, and stops in silence at what it cannot parse. `Upload::write` then discarded
content for which no file was open.

**Fix.** `Upload::write` can no longer discard: content with no open file opens one, named after its field or
else `upload`. So a name that is misread can only misname a file. `drop/part_head.cpp` reads parameters as
forms write them. A form nested in a form is refused with 415, since storing its envelope is not what was
meant.

**Considered, and wrong guesses.** The note's rule, "read up to the next quote", cuts short the names of
senders that write a quote as `\"`, as older curl and Go do. A quote therefore closes a value only before a
semicolon or the line's end. Refusing text fields would have broken scripts that send a note beside a file.

**Cost.** A form's text fields now become files, and count against the 1,000.

**Test.** `test_receive.py::test_every_part_with_content_is_stored`,
`Multipart.AFilesNameIsReadAsSendersWriteIt`.
