// One group's part of a tier: its manifests, its files and their receipts.
#pragma once

#include "tier/chain.h"
#include "tier/failing_files.h"
#include "tier/manifest.h"

namespace freezeframe::tier {

// For one thread at a time. Every call that gives a Result blocks.
class GroupObjects {
 public:
  GroupObjects(const std::shared_ptr<ObjectStore>& store, const Home& home,
               const std::vector<TierSettings::Source>& sources);

  const std::shared_ptr<ObjectStore> store;
  const Home home;
  Chain<Manifest> manifests;
  FailingFiles failing;

  const Manifest& manifest() const { return manifests.latest(); }

  struct Found {
    std::string key;
    Result<Receipt> receipt;
  };

  struct Object {
    Bytes bytes;  // The file's.
    WriteId write{};
  };

  // An object with this file, which has at least such a receipt and will be kept.
  Result<std::optional<Found>> find(const FileRef& file, Witness least) const;
  // Whether that holds of all that is beneath it in these spans too.
  Result<bool> has_whole(const FileRef& file, Witness least, const std::vector<Hold>& kept);
  // Checks every byte. Fails as `damaged` if the object is missing too.
  Result<Object> read(const std::string& key, const FileRef& file) const;

  // O5. Makes this group's pin at its source cover what any branch keeps of its files. A pin at
  // any earlier source is not its own: that source's heir holds it, for the sake of this one too.
  Result<> tend_pin(const Need& kept);

 private:
  bool has_borrowed(const FileRef& file) const;

  const std::vector<TierSettings::Source> sources_;
};

}  // namespace freezeframe::tier
