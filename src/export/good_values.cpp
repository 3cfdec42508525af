#include "export/good_values.h"

#include <algorithm>
#include <set>

#include "base/host.h"
#include "reader/choice.h"
#include "wire/quality.h"

namespace freezeframe {
namespace {

using formats::comtrade::GoodValues;

constexpr std::uint32_t windows_at_once = 64;
constexpr int look_growth = 16;

// The quality words may not be among the part's channels, so it reads the whole records again.
Result<> judge_values(Reader& reader, const Excerpt& excerpt, const ReadOptions& options,
                      Excerpt::Part& part) {
  const CatalogView catalog = TRY(reader.catalog_at(excerpt.to, options));
  const Schema& whole = *catalog.dataset->find(part.sensor->id)->schema;
  const std::vector<Quality> qualities = qualities_of(whole);
  if (std::ranges::none_of(qualities, &Quality::has_value)) return {};
  std::vector<Quality> wanted;
  for (const Channel& channel : part.sensor->schema->channels) {
    const auto stored = std::ranges::find(whole.channels, channel.name, &Channel::name);
    // A derived channel is NaN wherever it is bad.
    wanted.push_back(stored == whole.channels.end() ? OwnQuality()
                                                    : qualities[stored - whole.channels.begin()]);
  }
  std::vector<bool>& good = part.good.in_bad_rows;
  TRY(reader.range(excerpt.from, excerpt.to, options, [&](const Records& page) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row) {
      if ((page.flags[row] & flag::bad_data) == 0) continue;
      for (const Quality& quality : wanted)
        good.push_back(is_good(quality, page.flags[row], page.values_of(row)));
    }
    return {};
  }));
  if (good.size() != part.bad_rows * wanted.size()) return reads::not_as_stored(part.sensor->id);
  return {};
}

// Finds the last good value of some booleans of one sensor, by summaries.
class StateSearch {
 public:
  StateSearch(Reader& reader, const ReadOptions& options, std::set<std::string> channels,
              GoodValues::States& found)
      : reader_(reader), options_(options), unknown_(std::move(channels)), found_(found) {}

  // Returns the channels for which it came to expired time.
  Result<std::set<std::string>> run(Instant kept) {
    std::optional<Instant> gone;
    for (Duration look = 1s; !unknown_.empty() && kept > beginning_of_time;) {
      if (gone && kept - *gone <= 1ns) return unknown_;
      const Instant start = gone                              ? *gone + (kept - *gone) / 2
                            : kept > beginning_of_time + look ? kept - look
                                                              : beginning_of_time;
      const Result<> searched = search(start, kept);
      if (!searched && searched.error().code != ErrorCode::expired &&
          searched.error().code != ErrorCode::lost)
        return fail(searched.error());
      searched ? void(kept = start) : void(gone = start);
      look = std::min(look, end_of_time.time_since_epoch() / look_growth) * look_growth;
    }
    return {};
  }

 private:
  Result<> search(Instant from, Instant to) {
    ReadOptions options = options_;
    options.channels.assign(unknown_.begin(), unknown_.end());
    const auto points = std::min<std::int64_t>(windows_at_once, (to - from).count());
    Summary summary;
    TRY(reader_.summary(from, to, points, options, [&](const Summary& only) -> Result<> {
      summary = only;
      return {};
    }));
    for (std::size_t window = summary.windows.size(); window-- > 0;)
      TRY(take_window(summary, window));
    return {};
  }

  Result<> take_window(const Summary& summary, std::size_t window) {
    const auto& channels = summary.dataset->find(summary.sensor)->schema->channels;
    const auto [from, to] = summary.windows[window];
    bool has_change = false;
    for (std::size_t i = 0; i < channels.size(); ++i) {
      const Summary::Cell& cell = summary.cells[window * channels.size() + i];
      if (cell.count == 0 || !unknown_.contains(channels[i].name)) continue;
      if (cell.min != cell.max && to - from > 1ns) {
        has_change = true;
        continue;
      }
      if (cell.min == cell.max) found_[channels[i].name] = cell.max != 0;
      unknown_.erase(channels[i].name);
    }
    return has_change ? search(from, to) : Result<>();
  }

  Reader& reader_;
  const ReadOptions& options_;
  std::set<std::string> unknown_;
  GoodValues::States& found_;
};

}  // namespace

Result<> find_good_values(Reader& reader, const Excerpt& excerpt, ReadOptions options,
                          const EarlierStates& claimed, Excerpt::Part& part) {
  if (part.bad_rows == 0) return {};
  options.sensors = {part.sensor->id};
  options.filter = {};
  options.channels.clear();
  options.derive.clear();
  if (part.has_partly_bad_rows) TRY(judge_values(reader, excerpt, options, part));
  if (!part.starts_bad) return {};

  std::set<std::string> unknown;
  const std::vector<Channel>& channels = part.sensor->schema->channels;
  for (std::size_t i = 0; i < channels.size(); ++i) {
    const std::vector<bool>& good = part.good.in_bad_rows;
    if (channels[i].field.type == ChannelType::boolean && (good.empty() || !good[i]))
      unknown.insert(channels[i].name);
  }
  GoodValues::States& states = part.good.earlier_states;
  const auto expired = TRY(StateSearch(reader, options, unknown, states).run(excerpt.from));
  if (const auto claims = claimed.find(part.sensor->id); claims != claimed.end()) {
    std::ranges::copy_if(claims->second, std::inserter(states, states.end()),
                         [&](const auto& state) { return expired.contains(state.first); });
  }
  return {};
}

}  // namespace freezeframe
