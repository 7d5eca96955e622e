# `gateway import` dropped gateways above the header

Found by a black-box test by a model that had not written the code.

## How it showed

A list that had been sorted with its header registered two gateways of five, with exit code 0. Under a header with a final comma, the weight `1,500` read as 1.

## Cause

Any row above the header passed for a title, and an empty last heading for a column to ignore.

## Fix

A row above the header that holds a key is an error, and so is a cell past the last heading that has a name.

## Test

`TestBadFilesNameTheLineAndTheCause`.

## What else was weighed or tried

Importing those rows would guess that they follow the header's columns.

## Cost

A last column of remarks needs a heading.
