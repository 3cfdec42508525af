#include "directory/scope.h"

#include <algorithm>

#include "base/fail.h"
#include "base/glob.h"
#include "directory/origins.h"

namespace freezeframe::directory {
namespace {

// A scope must fit in a message, and the directory tries each filter on every sensor.
constexpr std::size_t bytes_max = 4 << 20;
constexpr std::size_t filters_max = 256;

// A client that lives long can then read any sensor of most clusters while the directory is down,
// for 10 MB. One that makes a single request gains nothing by that, and spends 3 ms at most.
constexpr std::uint64_t small_for_long = 20'000;
constexpr std::uint64_t small_for_minimal = 2'000;

bool includes(const std::vector<Tag>& tags, const std::vector<Tag>& wanted) {
  return std::ranges::all_of(
      wanted, [&](const Tag& tag) { return std::ranges::find(tags, tag) != tags.end(); });
}

template <class T>
void append(std::vector<T>& to, const std::vector<T>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

}  // namespace

bool Wish::empty() const {
  return !all && !class_movers && names.empty() && ids.empty() && filters.empty() &&
         device_words.empty();
}

void Wish::add(const Wish& more) {
  all = all || more.all;
  class_movers = class_movers || more.class_movers;
  append(names, more.names);
  append(ids, more.ids);
  append(filters, more.filters);
  append(device_words, more.device_words);
}

// A pattern may be some sensor's very name, whatever that sensor's tags.
Wish wish_for(const SensorFilter& filter) {
  Wish wish{.all = filter.takes_all(), .names = filter.globs};
  for (const std::string& glob : filter.globs) {
    if (is_pattern(glob)) wish.filters.push_back({{glob}, filter.tags});
  }
  if (filter.globs.empty() && !filter.tags.empty()) wish.filters.push_back(filter);
  return wish;
}

Wish wish_for_kin(const Dataset& dataset) {
  Wish wish;
  if (dataset.is_whole()) return wish;
  for (const SensorId id : dataset.device_sensors) {
    const Sensor& sensor = *dataset.find(id);
    append(wish.ids, devices::mentioned_in(sensor.tags));
    append(wish.device_words, {devices::word_for(id), sensor.installation.station,
                               std::string(devices::unnumbered(sensor.name))});
  }
  return wish;
}

bool Scope::Texts::contains(std::string_view text) const {
  bool found = false;
  if (list.empty()) return found;
  index.for_each(SharedIndex::hash_of(text),
                 [&](std::uint32_t place) { found = found || list[place] == text; });
  return found;
}

void Scope::Texts::add(const std::string& text) {
  if (contains(text)) return;
  index.add(SharedIndex::hash_of(text), static_cast<std::uint32_t>(list.size()));
  list.push_back(text);
}

void Scope::add(const Wish& wish) {
  if (all_) return;
  const Wish more = lacking(wish);
  const auto count = [this](const std::string& text) {
    bytes_ += sizeof(std::uint32_t) + text.size();
  };
  std::ranges::for_each(more.names, count);
  std::ranges::for_each(more.device_words, count);
  bytes_ += more.ids.size() * sizeof(SensorId);
  append(filters_, more.filters);
  std::vector<std::string> globs;
  for (const SensorFilter& filter : filters_) append(globs, filter.globs);
  if (more.all || bytes_ > bytes_max || filters_.size() > filters_max || !check_patterns(globs)) {
    *this = {};
    all_ = true;
    return;
  }
  class_movers_ = class_movers_ || more.class_movers;
  for (const std::string& name : more.names) names_.add(name);
  for (const std::string& word : more.device_words) words_.add(word);
  for (const SensorId id : more.ids) ids_.put(raw(id), id);
}

Wish Scope::wish() const {
  return {all_,     {names_.list.begin(), names_.list.end()}, {ids_.begin(), ids_.end()},
          filters_, {words_.list.begin(), words_.list.end()}, class_movers_};
}

bool Scope::has_filter(const SensorFilter& filter) const {
  return std::ranges::any_of(filters_, [&](const SensorFilter& own) {
    return (own.globs.empty() || own.globs == filter.globs) && includes(filter.tags, own.tags);
  });
}

Wish Scope::lacking(const Wish& wish) const {
  if (all_ || wish.all) return {.all = !all_};
  Wish more{.class_movers = wish.class_movers && !class_movers_};
  const auto keep = [](const auto& from, auto& to, const auto& has) {
    std::ranges::remove_copy_if(from, std::back_inserter(to), has);
  };
  keep(wish.names, more.names, [this](const auto& name) { return names_.contains(name); });
  keep(wish.ids, more.ids, [this](SensorId id) { return ids_.find(raw(id)) != nullptr; });
  keep(wish.filters, more.filters, [this](const auto& filter) { return has_filter(filter); });
  keep(wish.device_words, more.device_words,
       [this](const auto& word) { return words_.contains(word); });
  return more;
}

bool Scope::fits_a_filter(const std::string& name, const std::vector<Tag>& tags) const {
  return std::ranges::any_of(filters_, [&](const SensorFilter& filter) {
    return (filter.globs.empty() || glob_matches(filter.globs.front(), name)) &&
           includes(tags, filter.tags);
  });
}

bool Scope::has_a_word(const std::string& name, const std::vector<Tag>& tags,
                       const Installation& installation) const {
  return !words_.list.empty() &&
         std::ranges::any_of(devices::words_of(name, tags, installation),
                             [this](const std::string& word) { return words_.contains(word); });
}

Wish lacking(const Dataset& dataset, const Wish& wish) {
  if (dataset.is_whole()) return {};
  Wish more = dataset.scope->lacking(wish);
  std::erase_if(more.ids, [&](SensorId id) { return dataset.find(id) != nullptr; });
  return more;
}

tl::unexpected<Error> not_fetched() {
  return fail(ErrorCode::unavailable,
              "this program holds only the sensors that it has used, and the directory has not "
              "given these; see `freezeframe status`");
}

Wishes::Wishes(CatalogUse use, bool counts)
    : Wishes(use == CatalogUse::minimal ? small_for_minimal : small_for_long, counts) {}

void Wishes::add(const std::string& dataset, const Wish& wish) {
  const std::lock_guard lock(mutex_);
  Scope& scope = scopes_[dataset];
  Wish more = scope.lacking(wish);
  if (more.empty()) return;
  scope.add(more);
  asked_.push_back({dataset, scope.takes_all() ? Wish{.all = true} : std::move(more)});
}

std::map<std::string, Scope> Wishes::scopes() const {
  const std::lock_guard lock(mutex_);
  return scopes_;
}

std::vector<Wishes::Asked> Wishes::since(std::size_t count) const {
  const std::lock_guard lock(mutex_);
  return {asked_.begin() + static_cast<std::ptrdiff_t>(count), asked_.end()};
}

}  // namespace freezeframe::directory
