#include "tier/group_objects.h"

#include "tier/branches.h"

namespace freezeframe::tier {

using namespace storage;

namespace {

template <class T>
Result<T> unwrapped(ByteSpan bytes) {
  return deserialize<T>(TRY(unwrap(bytes)));
}

}  // namespace

GroupObjects::GroupObjects(const std::shared_ptr<ObjectStore>& store, const Home& home,
                           const std::vector<TierSettings::Source>& sources)
    : store(store), home(home), manifests(store, home.manifests()), sources_(sources) {}

bool GroupObjects::has_borrowed(const FileRef& file) const {
  const std::optional<Manifest::Pin>& borrowed = manifest().borrowed;
  return borrowed && borrowed->need().covers(file);
}

Result<std::optional<GroupObjects::Found>> GroupObjects::find(const FileRef& file,
                                                              Witness least) const {
  std::vector<std::string> keys{home.key_of(file)};
  if (has_borrowed(file)) {
    for (const auto& source : sources_)
      keys.push_back(Home{source.life, source.group}.key_of(file));
  }
  for (const std::string& key : keys) {
    for (const Witness witness : {Witness::another_host, Witness::another_node}) {
      if (witness < least) break;
      const Result<Bytes> receipt = store->get(receipt_of(key, witness), {});
      if (receipt) return Found{key, unwrapped<Receipt>(*receipt)};
      if (receipt.error().code == ErrorCode::damaged) return Found{key, fail(receipt.error())};
      if (receipt.error().code != ErrorCode::not_found) return fail(receipt.error());
    }
  }
  return std::nullopt;
}

// Its uploader may have let a child expire that this replica still keeps.
Result<bool> GroupObjects::has_whole(const FileRef& file, Witness least, const Spans& kept) {
  const std::optional<Found> found = TRY(find(file, least));
  if (!found || !file.has_children()) return found.has_value();
  // A dataset that has left its tier and returned has no sources, where the children may be.
  if (sources_.empty() && has_borrowed(file)) return false;
  // Those of its children that have not been needed all along may have been deleted since.
  if (file.is_late()) return file.rejected.least > manifest().kept.late_after;
  // O8. Its receipt may be older than the deletion of its children.
  if (!common(common(kept, {span_of(file)}), manifest().returned.spans_beside(file)).empty())
    return false;
  const Result<Receipt>& receipt = found->receipt;
  return receipt && without(common(kept, {span_of(file)}), receipt->upload.spans).empty();
}

Result<GroupObjects::Object> GroupObjects::read(const std::string& key, const FileRef& file) const {
  Result<Bytes> bytes = store->get(key, {});
  if (!bytes && bytes.error().code != ErrorCode::not_found) return fail(bytes.error());
  if (!bytes) return fail(ErrorCode::damaged, "the object {} is missing", key);
  Result<WriteId> write;
  if (bytes->size() > file.size) {
    write = unwrapped<WriteId>(ByteSpan(*bytes).subspan(file.size));
    bytes->resize(file.size);
  }
  if (write && TreeFile::check(file, *bytes)) return Object{std::move(*bytes), *write};
  return fail(ErrorCode::damaged, "the object {} is damaged", key);
}

Result<> GroupObjects::tend_pin(const Need& kept) {
  if (sources_.empty()) return {};
  const TierSettings::Source& source = sources_.front();
  std::vector<Chain<Manifest>> sources = TRY(manifests_of(store, source.life, source.group));
  if (sources.empty()) return {};
  const auto has_the_pin = [&](const Chain<Manifest>& each) {
    return std::ranges::count(each.latest().pins, source.pin, &Manifest::Pin::id) > 0;
  };
  const auto holder = std::ranges::find_if(sources, has_the_pin);
  Chain<Manifest>& theirs = holder != sources.end() ? *holder : sources.back();
  Need needed = TRY(kept_by_other_branches(store, home));
  needed.add(kept);
  std::optional<Manifest::Pin> own;
  TRY(theirs.change([&](Manifest& next) -> Result<> {
    own = manifest().borrowed;
    auto pin = std::ranges::find(next.pins, source.pin, &Manifest::Pin::id);
    if (pin == next.pins.end() && !own) return {};
    // The source has lost its manifest, or a version of it.
    if (pin == next.pins.end()) pin = next.pins.insert(pin, *own);
    pin->snapshot.reset();
    pin->narrow_to(needed);
    own = *pin;
    if (pin->need() == Need()) next.pins.erase(pin);
    return {};
  }));
  if (!manifests.exists()) return {};
  return manifests.change([&](Manifest& next) -> Result<> {
    next.borrowed = own;
    return {};
  });
}

}  // namespace freezeframe::tier
