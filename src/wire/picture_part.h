// A group's part of a picture as it travels: a table of records, compressed if the reader asks.
#pragma once

#include "wire/query.h"

namespace freezeframe {

// Leaves it as it is if that would gain little.
void compress(PictureAnswer& part);

// Replaces the contents of `records`, as `decode_records` does. Safe on any bytes.
Result<> decode_part(const PictureAnswer& part, Records& records);

}  // namespace freezeframe
