#include "history/blocks/run.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "history/blocks/column_format.h"
#include "history/blocks/copy_field.h"
#include "history/blocks/planes.h"

namespace freezeframe::storage {
namespace {

// zstd seldom beats a waveform, so then it is tried only if a sensor has a slice nearly to itself.
constexpr std::size_t planes_records_min_for_waveforms = 2048;

// Values get pages only if they take so many times as much room as the list of those would.
constexpr std::size_t pages_to_list_min = 16;

// Stands where the first format has a count, which is never zero.
constexpr std::uint8_t second_format_mark = 0;

using Packed = boost::container::static_vector<Strided, ColumnPacker::columns_max>;

template <class Time>
std::uint64_t ticks(Time time) {
  return time.time_since_epoch().count();
}

template <class T>
T entry_as(std::uint64_t entry) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(entry);
  } else {
    return T{Duration{static_cast<std::int64_t>(entry)}};
  }
}

template <class T>
void extend(std::vector<T>& into, const Column& column, std::size_t first, std::size_t last) {
  // A picture adds one row at a time, for which `resize` would cost a call.
  if (last == first + 1) return into.push_back(entry_as<T>(column[first]));
  into.resize(into.size() + last - first);
  const std::span<T> added = std::span(into).last(last - first);
  if (!column.is_line()) {
    std::ranges::transform(std::span(column.entries).subspan(first, added.size()), added.begin(),
                           entry_as<T>);
  } else if (std::uint64_t entry = column[first], step = column.step; entry != 0 || step != 0) {
    for (T& each : added) each = entry_as<T>(std::exchange(entry, entry + step));
  }
}

// Reads as far as the stamps.
codec::Reader start(const SensorRun& run, RunColumns& into) {
  into.sensor = run.sensor;
  into.count = run.count;
  into.carried = run.carried;
  codec::Reader in(run.columns);
  get_packed(in, run.count, into.stamps);
  return in;
}

void get_after_stamps(codec::Reader& in, RunColumns& into) {
  for (const auto column : std::span(RunColumns::plain_columns).subspan(1))
    get_packed(in, into.count, into.*column);
}

// It fills the run in place, and has a reader of its own, which stays in registers. Copies of
// either would wait for the stores to their fields.
[[gnu::flatten]] bool get_head(codec::Reader& tile, SensorRun& run, std::size_t& pages_size) {
  const ByteSpan all = codec::Reader(tile).take(tile.left());
  codec::Reader in(all);
  run.sensor = static_cast<SensorId>(packing::varint_in(in));
  run.layout = packing::varint_in(in);
  std::uint64_t count_and_bits = packing::varint_in(in);
  const bool is_second = count_and_bits == second_format_mark;
  if (is_second) count_and_bits = packing::varint_in(in);
  run.count = count_and_bits / 4;
  run.in_planes = (count_and_bits & 2) != 0;
  run.carried = (count_and_bits & 1) != 0;
  const std::size_t list_size = is_second ? packing::varint_in(in) : 0;
  pages_size = list_size > 0 ? packing::varint_in(in) : 0;
  const std::size_t columns_size = packing::varint_in(in);
  run.page_list = in.take(list_size);
  run.columns = in.take(columns_size);
  if (is_second) in.take(sizeof(PageEntry::checksum));
  run.has_checksums = is_second;
  run.head = tile.take(all.size() - in.left());
  return in.ok() && tile.ok() && run.count > 0 && run.count <= run_records_max;
}

tl::unexpected<Error> malformed() { return fail(ErrorCode::damaged, "a run is malformed"); }

}  // namespace

std::size_t RunColumns::count_through(Instant instant) const {
  if (stamp(count - 1) <= instant) return count;
  if (stamp(0) > instant) return 0;
  std::size_t last = 0;
  for (std::size_t left = count - 1; left > 1; left -= left / 2) {
    last += stamp(last + left / 2) <= instant ? left / 2 : 0;
  }
  return last + 1;
}

void RunColumns::set_values(const std::uint8_t* records) {
  const std::size_t size = size_of(*layout);
  values.resize(count * size);
  std::size_t at = 0;
  for (const Field& field : *layout) {
    copy_field(field, count, records + at, size, values.data() + at * count, field.size);
    at += field.size;
  }
}

std::uint8_t* RunCodec::put_plain_columns(std::uint8_t* to, const RunColumns& run) {
  Packed packed;
  for (const auto each : RunColumns::plain_columns) {
    const auto* entries = reinterpret_cast<const std::uint8_t*>((run.*each).entries.data());
    if (!(run.*each).is_line()) packed.push_back({entries, 8, 8});
  }
  if (!packed.empty()) packer_.pack({packed.data(), packed.size()}, run.count);
  std::size_t next = 0;
  for (const auto each : RunColumns::plain_columns) {
    const Column& column = run.*each;
    to = column.is_line() ? put_line(to, column.first, run.count > 1 ? column.step : 0)
                          : packer_.put(to, next++);
  }
  return to;
}

// A waveform is slower to read, so it must win by more than a little. It takes a bit a value at
// least.
std::uint8_t* RunCodec::try_waveform(std::uint8_t* packed, std::uint8_t* end, Strided values,
                                     std::size_t count) {
  const std::size_t packed_size = end - packed;
  if (8 * packed_size < 2 * count) return end;
  const ByteSpan waveform = waveforms_.encode(values, count);
  if (waveform.empty() || 16 * waveform.size() > 15 * packed_size) return end;
  has_waveform_ = true;
  return std::ranges::copy(waveform, packed).out;
}

std::uint8_t* RunCodec::put_channels(std::uint8_t* to, const RunColumns& run,
                                     std::size_t record_size) {
  Packed packed;
  std::array<bool, Packed::static_capacity> has_counts{};
  has_waveform_ = false;
  channel_ends_.clear();
  const auto put_packed = [&] {
    if (!packed.empty()) packer_.pack({packed.data(), packed.size()}, run.count);
    for (std::size_t i = 0; i < packed.size(); ++i) {
      std::uint8_t* const column = std::exchange(to, packer_.put(to, i));
      if (has_counts[i]) to = try_waveform(column, to, packed[i], run.count);
      channel_ends_.push_back(to);
    }
    packed.clear();
  };
  std::size_t at = 0;
  for (const Field& field : *run.layout) {
    const Strided values = run.channel(std::exchange(at, at + field.size), field.size, record_size);
    if (is_bytes(field.type)) {
      put_packed();
      copy_field(field, run.count, values.first, values.stride, to, field.size);
      channel_ends_.push_back(to += run.count * field.size);
      continue;
    }
    if (packed.size() == Packed::capacity()) put_packed();
    has_counts[packed.size()] = is_counts(field.type);
    packed.push_back(values);
  }
  put_packed();
  return to;
}

// Leaves the list empty if the channels are too few or too small to have a page each.
void RunCodec::list_pages(const std::uint8_t* first) {
  constexpr std::size_t usual_entry_size = 2 + sizeof(PageEntry::checksum);
  const std::size_t channels = channel_ends_.size();
  if (channels < 2 || ByteSpan(first, channel_ends_.back()).size() <
                          pages_to_list_min * usual_entry_size * channels)
    return;
  page_list_.resize(channels * (varint_size_max + sizeof(PageEntry::checksum)));
  std::uint8_t* to = page_list_.data();
  for (const std::uint8_t* end : channel_ends_) {
    const ByteSpan page(std::exchange(first, end), end);
    to = put_varint(to, page.size());
    store(std::exchange(to, to + sizeof(PageEntry::checksum)), page_checksum(page));
  }
  page_list_.resize(to - page_list_.data());
}

void RunCodec::put(Bytes& out, const RunColumns& run, std::uint32_t layout, PlanesTrial& trial,
                   BlockFormat format) {
  const std::size_t count = run.count;
  const std::size_t record_size = size_of(*run.layout);
  const std::size_t room =
      count * record_size +
      (RunColumns::plain_columns.size() + run.layout->size()) * packing_room(count);
  if (columns_.size() < room) columns_.resize(room);
  std::uint8_t* const values_start = put_plain_columns(columns_.data(), run);
  std::uint8_t* end = put_channels(values_start, run, record_size);
  bool in_planes = false;
  const std::size_t packed_size = end - values_start;
  if (const PlanesTrial::Run tried{run.sensor, layout, count, packed_size};
      (!has_waveform_ || count >= planes_records_min_for_waveforms) && trial.is_due(tried)) {
    run_.layout = run.layout;
    run_.count = count;
    run_.set_values(run.rows);
    const Bytes planes = compress_values(run_.values, *run.layout, count);
    trial.note(tried, planes.size());
    // They are slower to read, so they must win by more than a little.
    in_planes = planes.size() * 20 < packed_size * 19;
    if (in_planes) end = std::ranges::copy(planes, put_varint(values_start, planes.size())).out;
  }

  const bool is_second = format == BlockFormat::second;
  page_list_.clear();
  if (is_second && !in_planes) list_pages(values_start);
  std::uint8_t* const pages = page_list_.empty() ? end : values_start;

  std::array<std::uint8_t, 7 * varint_size_max> sizes{};
  std::uint8_t* to = put_varint(put_varint(sizes.data(), raw(run.sensor)), layout);
  if (is_second) *to++ = second_format_mark;
  to = put_varint(to, count * 4 + (in_planes ? 2 : 0) + (run.carried ? 1 : 0));
  if (is_second) to = put_varint(to, page_list_.size());
  if (!page_list_.empty()) to = put_varint(to, end - pages);
  to = put_varint(to, pages - columns_.data());
  const std::size_t start = out.size();
  out.insert(out.end(), sizes.data(), to);
  out.insert(out.end(), page_list_.begin(), page_list_.end());
  out.insert(out.end(), columns_.data(), pages);
  if (!is_second) return;
  store(sizes.data(), page_checksum(ByteSpan(out).subspan(start)));
  out.insert(out.end(), sizes.data(), sizes.data() + sizeof(PageEntry::checksum));
  out.insert(out.end(), pages, end);
}

Result<std::pair<SensorRun, std::size_t>> RunCodec::next_head(codec::Reader& tile) {
  Result<std::pair<SensorRun, std::size_t>> head;
  if (!get_head(tile, head->first, head->second)) head = malformed();
  return head;
}

Result<SensorRun> RunCodec::next(codec::Reader& tile) {
  Result<SensorRun> run;
  std::size_t pages_size = 0;
  if (get_head(tile, *run, pages_size) && pages_size <= tile.left()) {
    run->pages = tile.take(pages_size);
  } else {
    run = malformed();
  }
  return run;
}

Result<> RunCodec::get_range(const SensorRun& run, Instant after, Instant through, Records& into) {
  codec::Reader in = start(run, run_);
  const std::size_t first = std::max(run_.count_through(after), run_.first_own());
  return get_rows(run, in, first, run_.count_through(through), into);
}

Result<> RunCodec::get_latest(const SensorRun& run, Instant at, Records& into) {
  codec::Reader in = start(run, run_);
  const std::size_t last = run_.count_through(at);
  return get_rows(run, in, last == 0 ? 0 : last - 1, last, into);
}

// Calls `take(field, offset, values, stride)` with rows [first, last) of each picked field in turn.
template <class Take>
Result<> RunCodec::get_fields(const SensorRun& run, const Layout& layout, codec::Reader& in,
                              std::size_t first, std::size_t last,
                              std::span<const PickedChannel> picks, Take take) {
  std::size_t offset = 0;
  if (run.in_planes) {
    const Bytes all = TRY(expand_values(in.take(next_varint(in)), layout, run.count));
    for (const Field& field : layout) {
      take(field, offset, all.data() + offset * run.count + first * field.size, field.size);
      offset += field.size;
    }
    return {};
  }
  const bool in_pages = !run.page_list.empty();
  // A page need not be passed over to its end, but only until the last wanted frame is whole.
  const std::size_t count =
      in_pages ? std::min<std::size_t>(run.count, last + packing::frame_size) : run.count;
  codec::Reader list(run.page_list);
  codec::Reader pages(run.pages);
  auto pick = picks.begin();
  for (std::size_t place = 0; place < layout.size(); offset += layout[place++].size) {
    while (pick != picks.end() && (pick->channel < place || pick->channel >= layout.size())) ++pick;
    if (!picks.empty() && pick == picks.end()) return {};
    const bool is_picked = picks.empty() || pick->channel == place;
    if (in_pages) {
      // The pages after this one let its last frames be read in place.
      if (is_picked) in = codec::Reader(codec::Reader(pages).take(pages.left()));
      const std::size_t size = PageEntry::next(list).size;
      if (is_picked || run.has_all_pages) pages.take(size);
      if (!list.ok() || !pages.ok()) return malformed();
      if (!is_picked) continue;
    }
    const Field& field = layout[place];
    const auto get_number = [&](auto& words, auto decode) {
      if (words.size() < last) words.resize(last);
      decode(std::span(words).first(is_picked ? last : 0));
      if (is_picked)
        take(field, offset, reinterpret_cast<const std::uint8_t*>(&words[first]), sizeof words[0]);
    };
    const auto unpack = [&](auto words) { get_packed(in, count, words, is_picked ? first : 0); };
    if (is_bytes(field.type)) {
      const ByteSpan blobs = in.take(std::size_t{run.count} * field.size);
      if (in.ok() && is_picked) take(field, offset, blobs.data() + first * field.size, field.size);
    } else if (is_counts(field.type) && codec::Reader(in).next<std::uint8_t>() == waveform_mark) {
      get_number(narrow_, [&](auto words) { waveforms_.decode(in, words); });
    } else if (field.size <= sizeof narrow_[0]) {
      get_number(narrow_, unpack);
    } else {
      get_number(wide_, unpack);
    }
    if (!in.ok()) return malformed();
  }
  if (!in.ok() || !(in_pages ? list.at_end() && pages.at_end() : in.at_end())) return malformed();
  return {};
}

[[gnu::flatten]] Result<> RunCodec::get_columns(const SensorRun& run,
                                                std::span<const Layout> layouts, RunColumns& into,
                                                const RunParts& wanted) {
  codec::Reader in = start(run, into);
  if (!in.ok() || run.layout >= layouts.size()) return malformed();
  into.layout = &layouts[run.layout];
  into.count = into.stamp(run.count - 1) < wanted.from ? 0 : into.count_through(wanted.through);
  if (into.count == 0) return {};
  for (const auto column : std::span(RunColumns::plain_columns).subspan(1)) {
    wanted.keys || (column != &RunColumns::sessions && column != &RunColumns::seqs)
        ? get_packed(in, run.count, into.*column)
        : get_packed(in, run.count, std::span<std::uint32_t>());
  }
  const auto take = [&](const Field& field, std::size_t offset, const std::uint8_t* from,
                        std::size_t stride) {
    const std::size_t end = (offset + field.size) * into.count;
    if (into.values.size() < end) {
      // No number takes over 8 bytes, and a blob is known to be whole only now.
      const std::size_t likely = std::min(size_of(*into.layout), 8 * into.layout->size());
      into.values.resize(std::max(end, likely * into.count));
    }
    copy_field(field, into.count, from, stride, into.values.data() + offset * into.count,
               field.size);
  };
  return get_fields(run, *into.layout, in, 0, into.count, wanted.picks, take);
}

Result<> RunCodec::get_rows(const SensorRun& run, codec::Reader& in, std::size_t first,
                            std::size_t last, Records& into) {
  if (!in.ok() || run.layout >= into.layouts.size()) return malformed();
  if (first >= last) return {};
  get_after_stamps(in, run_);
  const std::size_t row = into.size();
  const std::size_t count = last - first;
  count == 1 ? into.sensor.push_back(run.sensor) : into.sensor.resize(row + count, run.sensor);
  extend(into.stamp, run_.stamps, first, last);
  extend(into.time, run_.leads, first, last);
  for (std::size_t i = row; i < row + count; ++i) {
    into.time[i] = entry_as<SensorTime>(ticks(into.time[i]) + ticks(into.stamp[i]));
  }
  extend(into.logical, run_.logicals, first, last);
  extend(into.session, run_.sessions, first, last);
  extend(into.seq, run_.seqs, first, last);
  extend(into.flags, run_.flags, first, last);

  const Layout& layout = into.layouts[run.layout];
  const std::size_t size = size_of(layout);
  const std::size_t at = into.values.size();
  extend(into.layout, {run.layout}, 0, count);
  extend(into.offset, {at, size}, 0, count);
  into.values.resize(at + count * size);
  const auto take = [&](const Field& field, std::size_t offset, const std::uint8_t* from,
                        std::size_t stride) {
    copy_field(field, count, from, stride, into.values.data() + at + offset, size);
  };
  return get_fields(run, layout, in, first, last, {}, take);
}

}  // namespace freezeframe::storage
