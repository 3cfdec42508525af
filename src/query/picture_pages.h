// Cuts a group's part of a picture, by sensor, into pages that each fit a message.
#pragma once

#include "wire/query.h"

namespace freezeframe::storage {

// Whether it is likely to, going by `recent`, which is any of the group's pictures.
inline bool has_pages(const PictureQuery& query, const Records& recent) {
  return query.takes_pages && !query.last_only && recent.values.size() > picture_page_bytes;
}

// Selects only the sensors that will fill the next page, so that the rest are not read. Gives where
// that ends, unless it is the last.
std::optional<SensorId> narrow_to_page(PictureQuery& query, const Records& recent);

// Leaves only the page after the query's cursor. `end` is from `narrow_to_page`.
Result<> cut_page(PictureAnswer& part, const PictureQuery& query, std::optional<SensorId> end);

}  // namespace freezeframe::storage
