#include "formats/csv/pmu_columns.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

using Words = std::vector<std::string>;

// A letter beyond ASCII is part of a word, or "Süd" and "Säd" would be one name.
Words words_as_spelled(std::string heading) {
  boost::replace_all(heading, "\u00A0", " ");
  boost::replace_all(heading, "\uFF1A", ":");
  Words words;
  boost::split(words, heading, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0; });
  std::erase(words, "");
  return words;
}

Words words_of(const std::string& heading) {
  return words_as_spelled(boost::to_lower_copy(heading));
}

// The PMU that a STAT's heading names, as in "North:STAT" or "STAT (North)".
struct Pmu {
  Pmu(const StatColumn& its, const std::string& its_heading) : stat(&its), heading(its_heading) {
    Words spelled = words_as_spelled(heading);
    if (spelled.size() > 1 && boost::iequals(spelled.back(), "word")) spelled.pop_back();
    const auto is_stat = [](const std::string& word) {
      return boost::iequals(word, "stat") || boost::iequals(word, "statword");
    };
    name_leads = spelled.empty() || !is_stat(spelled.front());
    std::erase_if(spelled, is_stat);
    if (spelled.empty()) return;
    words = words_of(boost::join(spelled, " "));
    const std::size_t first = heading.find(spelled.front(), name_leads ? 0 : 4);
    const std::size_t end = name_leads ? heading.rfind(spelled.back(), heading.size() - 4)
                                       : heading.rfind(spelled.back());
    name = first <= end && end != heading.npos
               ? heading.substr(first, end + spelled.back().size() - first)
               : boost::join(spelled, " ");
  }

  // What is left of a heading without this PMU's name. Nothing if the heading is not of this PMU.
  std::optional<Words> signal_in(const std::string& other) const {
    const auto before_colon = [](const std::string& text) {
      return words_of(text.substr(0, text.find(':')));
    };
    // "North East:Freq" is not North's.
    if (name_leads && heading.find(':') != heading.npos && other.find(':') != other.npos &&
        before_colon(heading) != before_colon(other))
      return std::nullopt;
    Words all = words_of(other);
    if (words.empty() || all.size() <= words.size()) return std::nullopt;
    // A unit may follow a name that does not lead.
    const auto found = std::ranges::search(all, words);
    if (found.empty() || (name_leads && found.begin() != all.begin())) return std::nullopt;
    all.erase(found.begin(), found.end());
    return all;
  }

  const StatColumn* stat;
  std::string heading;
  std::string name;  // As it is spelled. Empty if the heading has none.
  Words words;       // Of that name, in lower case.
  bool name_leads = true;
  std::vector<std::size_t> places;  // Of its channels, with the STAT.
};

// Gives each channel to the PMU with the longest name that it bears. Returns the others' places.
std::vector<std::size_t> share_out(const std::vector<Channel>& channels, std::vector<Pmu>& pmus) {
  std::vector<std::size_t> unowned;
  for (std::size_t place = 0; place < channels.size(); ++place) {
    Pmu* owner = nullptr;
    for (Pmu& pmu : pmus) {
      if (pmu.stat->place == place) {
        owner = &pmu;
        break;
      }
      if ((owner == nullptr || pmu.words.size() > owner->words.size()) &&
          pmu.signal_in(channels[place].name))
        owner = &pmu;
    }
    (owner != nullptr ? owner->places : unowned).push_back(place);
  }
  return unowned;
}

bool are_told_apart(const std::vector<Pmu>& pmus) {
  return std::ranges::all_of(pmus, [&](const Pmu& pmu) {
    return !pmu.words.empty() && std::ranges::count(pmus, pmu.words, &Pmu::words) == 1;
  });
}

// As "West:Frequency" is, beside "East:Frequency".
bool is_of_another_pmu(const Channel& channel, const Pmu& pmu, const std::vector<Channel>& all) {
  const Words words = words_of(channel.name);
  return std::ranges::any_of(pmu.places, [&](std::size_t place) {
    const Words signal = pmu.signal_in(all[place].name).value_or(words);
    return words.size() > signal.size() &&
           (pmu.name_leads ? boost::ends_with(words, signal) : boost::starts_with(words, signal));
  });
}

void flag_rows(Recording& recording, const StatColumn& stat) {
  if (!stat.bad_rows.empty()) recording.flags.resize(recording.size());
  for (const std::size_t row : stat.bad_rows) recording.flags[row] |= flag::bad_data;
}

// The table's rows with those channels alone.
Recording part_of(const Recording& table, std::span<const std::size_t> places) {
  const std::vector<Channel>& channels = table.sensor.channels;
  std::vector<std::size_t> offsets{0};
  for (const Channel& channel : channels) offsets.push_back(offsets.back() + channel.field.size);
  Recording part = table.select({});
  part.times = table.times;
  part.flags = table.flags;
  part.sensor.channels.clear();
  for (const std::size_t place : places) part.sensor.channels.push_back(channels[place]);
  part.values.reserve(part.size() * part.row_size());
  for (std::size_t row = 0; row < table.size(); ++row) {
    const ByteSpan values = table.values_of(row);
    for (const std::size_t place : places) {
      part.values.insert(part.values.end(), values.data() + offsets[place],
                         values.data() + offsets[place + 1]);
    }
  }
  part.split_from = table.sensor.name;
  return part;
}

std::vector<Recording> split(const Recording& table, const std::vector<Pmu>& pmus,
                             std::span<const std::size_t> unowned) {
  std::vector<Recording> parts;
  for (const Pmu& pmu : pmus) {
    Recording& part = parts.emplace_back(part_of(table, pmu.places));
    part.sensor.name += "/" + pmu.name;
    if (!part.listed_as.empty()) part.listed_as += "/" + pmu.name;
    flag_rows(part, *pmu.stat);
  }
  if (!unowned.empty()) parts.push_back(part_of(table, unowned));
  return parts;
}

std::vector<Recording> whole(Recording table, std::span<const StatColumn> stats) {
  for (const StatColumn& stat : stats) flag_rows(table, stat);
  std::vector<Recording> all;
  all.push_back(std::move(table));
  return all;
}

}  // namespace

Result<std::vector<Recording>> flag_by_pmu(Recording table, std::span<const StatColumn> stats,
                                           std::optional<StatCovers> covers) {
  if (stats.empty() || covers == StatCovers::row) return whole(std::move(table), stats);
  const std::vector<Channel>& channels = table.sensor.channels;
  std::vector<Pmu> pmus;
  for (const StatColumn& stat : stats) pmus.emplace_back(stat, channels[stat.place].name);
  const std::vector<std::size_t> unowned = share_out(channels, pmus);
  const auto has_values = [](const Pmu& pmu) { return pmu.places.size() > 1; };

  if (pmus.size() == 1) {
    const Pmu& pmu = pmus.front();
    const auto is_anothers = [&](std::size_t place) {
      return is_of_another_pmu(channels[place], pmu, channels);
    };
    if (unowned.empty() || !has_values(pmu)) return whole(std::move(table), stats);
    if (covers || std::ranges::any_of(unowned, is_anothers)) return split(table, pmus, unowned);
    if (pmu.stat->bad_rows.empty()) return whole(std::move(table), stats);
    return fail(ErrorCode::invalid,
                "column {} marks rows as bad, and column {} does not bear that PMU's name: give "
                "--stat-covers row if it is that PMU's too, or --stat-covers pmu if not",
                quote(pmu.heading), quote(channels[unowned.front()].name));
  }

  // A dead PMU may have only its STAT. But then a column with no PMU's name could be its own.
  if (are_told_apart(pmus) &&
      (std::ranges::all_of(pmus, has_values) || unowned.empty() || covers.has_value()))
    return split(table, pmus, unowned);
  const auto differing = std::ranges::adjacent_find(
      stats, [](const auto& one, const auto& next) { return one.bad_rows != next.bad_rows; });
  if (differing == stats.end()) return whole(std::move(table), stats);
  return fail(ErrorCode::invalid,
              "columns {} and {} mark different rows as bad, and the headings do not show which "
              "columns belong to each: begin each heading with its PMU's name, as in North:STAT "
              "and North:Frequency, or give --stat-covers row if each STAT covers them all",
              quote(channels[differing[0].place].name), quote(channels[differing[1].place].name));
}

}  // namespace freezeframe::formats
