#include "query/picture_pages.h"

#include "base/fail.h"
#include "history/reading/latest.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// At most, beside its values.
constexpr std::size_t row_bytes = 48;

std::size_t first_row(const Records& picture, const PictureQuery& query) {
  if (!query.after) return 0;
  return std::ranges::upper_bound(picture.sensor, *query.after) - picture.sensor.begin();
}

std::size_t end_row(const Records& picture, const PictureQuery& query) {
  std::size_t row = first_row(picture, query);
  for (std::size_t bytes = 0; row < picture.size() && bytes < picture_page_bytes; ++row) {
    if (selects(query.sensors, picture.sensor[row]))
      bytes += row_bytes + picture.values_of(row).size();
  }
  return row;
}

}  // namespace

std::optional<SensorId> narrow_to_page(PictureQuery& query, const Records& recent) {
  const std::size_t end = end_row(recent, query);
  const auto last = end < recent.size() ? std::optional(recent.sensor[end - 1]) : std::nullopt;
  if (query.sensors) {
    std::erase_if(*query.sensors,
                  [&](SensorId id) { return id <= query.after || (last && id > *last); });
  } else if (last) {
    query.sensors.emplace();
    for (std::uint32_t id = query.after ? raw(*query.after) + 1 : 0; id <= raw(*last); ++id) {
      query.sensors->push_back(SensorId{id});
    }
  }
  return last;
}

Result<> cut_page(PictureAnswer& part, const PictureQuery& query, std::optional<SensorId> end) {
  part.next = end;
  if (!query.takes_pages || (!query.after && part.records.size() <= picture_page_bytes)) return {};
  Records all;
  TRY(decode_records(part.records.span(), all));
  const std::size_t first = first_row(all, query);
  const std::size_t last = end_row(all, query);
  if (last < all.size()) part.next = all.sensor[last - 1];
  if (last - first == all.size()) return {};
  Records page;
  page.append(all, first, last);
  part.records = SharedBytes(encoded(page));
  return {};
}

}  // namespace freezeframe::storage
