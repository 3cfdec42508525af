#include "verify_bundle.h"

#include <nlohmann/json.hpp>

#include "export/bundle.h"
#include "frontend/doubt_notice.h"
#include "group/absences.h"
#include "operator.h"
#include "reading.h"
#include "runtime/cluster/cluster_file.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// Up to release 0.7.0, a group remembered only its latest silences, and did not say so.
class Silences {
 public:
  Silences(std::string cluster_file, std::size_t sensors)
      : cluster_file_(std::move(cluster_file)), sensors_(sensors) {}

  Result<bool> may_have_forgotten(const Sensor& sensor, Instant from) {
    for (const GroupId group : sensor.former_groups) {
      if (TRY(may_have_forgotten_in(group, from))) return true;
    }
    return may_have_forgotten_in(sensor.group, from);
  }

 private:
  Result<bool> may_have_forgotten_in(GroupId group, Instant from) {
    if (!status_) {
      const auto admin = TRY(Admin::connect(cluster_file_, Role::reader));
      TRY(admin->catalog(Admin::default_patience));
      status_ = admin->status();
    }
    bool answered = false;
    for (const auto& [node, replica] : (*status_)[group]) {
      if (!replica.config) continue;
      const std::vector<Absence>& known = replica.config->absences;
      if ((known.empty() || known.front().from >= from) &&
          protocol::may_have_forgotten_absence(*replica.config, sensors_))
        return true;
      answered = true;
    }
    if (answered) return false;
    return fail(ErrorCode::unavailable, "no replica of group {} gives its status", raw(group));
  }

  std::string cluster_file_;
  std::size_t sensors_;  // Of the dataset.
  std::optional<ClusterStatus> status_;
};

void print_doubts(const std::vector<std::string>& sensors, std::string_view when) {
  if (!sensors.empty()) fmt::print(stderr, "{}, {}\n", when, DoubtNotice{sensors}.text());
}

Result<std::uint64_t> compare_with_store(const BundleCheck& check,
                                         const bundle::Verified& verified) {
  const auto reader = TRY(Reader::connect(check.cluster_file, verified.head.dataset));
  // Doubts may have arisen since the export.
  const auto doubts = bundle::sensors_in_doubt(*reader, verified.head);
  if (doubts && *doubts != verified.head.in_doubt) print_doubts(*doubts, "by now");
  Silences silences(check.cluster_file, reader->dataset()->sensors.size());
  return bundle::verify_against(*reader, check.wait, check.folder, verified,
                                std::bind_front(&Silences::may_have_forgotten, &silences));
}

// Gives the number of gaps that it could not check.
Result<std::uint64_t> check_against_store(const BundleCheck& check,
                                          const bundle::Verified& verified) {
  if (check.cluster_file.empty()) return fail(ErrorCode::usage, "no cluster is given");
  const std::string id = TRY(read_cluster_file(check.cluster_file)).id;
  Result<std::uint64_t> unconfirmed = compare_with_store(check, verified);
  if (unconfirmed || id == verified.head.cluster) return unconfirmed;
  // A restored cluster has another id, and so has one whose answers say nothing of the bundle.
  const ErrorCode code = unconfirmed.error().code;
  return fail(code == ErrorCode::mismatch ? ErrorCode::not_found : code,
              "it is from the cluster {}, not {}, which does not confirm it: {}",
              printable(verified.head.cluster), id, unconfirmed.error().message);
}

std::string describe(const Result<std::uint64_t>& unconfirmed) {
  if (!unconfirmed) return "It was not checked against the store: " + unconfirmed.error().message;
  if (*unconfirmed == 0) return "The store has the same records.";
  return fmt::format(
      "The store has the same records, but may have forgotten {} of its gaps, which are not "
      "confirmed.",
      *unconfirmed);
}

}  // namespace

Result<> verify_bundle(const BundleCheck& check) {
  const auto about_it = [&](const Error& error) {
    return fail(error.code, "the bundle {}: {}", check.folder, printable(error.message));
  };
  Owned<EVP_PKEY> key;
  if (!check.key.empty()) key = TRY(read_public_key(check.key));
  const Result<bundle::Verified> verified = bundle::verify_files(check.folder, key.get());
  if (!verified) return about_it(verified.error());
  print_doubts(verified->head.in_doubt, "when it was made");
  const Result<std::uint64_t> stored = check_against_store(check, *verified);
  if (!stored && stored.error().code == ErrorCode::mismatch) return about_it(stored.error());
  if (!stored && !check.cluster_file.empty()) {
    return about_it({stored.error().code,
                     stored.error().message +
                         ". Its files are whole; to check only those, give no --cluster, and "
                         "unset $FREEZEFRAME_CLUSTER"});
  }

  const bundle::Head& head = verified->head;
  const std::string sum = sha256_of(bundle::print_manifest(verified->sums));
  const std::string revision = head.options.revision ? format_instant(*head.options.revision) : "";
  if (check.json) {
    using Json = nlohmann::ordered_json;
    return emit(json_line(Json{{"bundle", check.folder},
                               {"whole", true},
                               {"dataset", head.dataset},
                               {"from", format_instant(head.from)},
                               {"to", format_instant(head.to)},
                               {"revision", revision.empty() ? Json() : Json(revision)},
                               {"records", head.records},
                               {"files", head.files},
                               {"manifest_sha256", sum},
                               {"signer", head.signer.empty() ? Json() : Json(head.signer)},
                               {"signer_checked", key != nullptr},
                               {"store_checked", stored.has_value()},
                               {"gaps_unconfirmed", stored.value_or(head.gaps)}}));
  }
  return emit(
      fmt::format("{} is whole: {} files, with {} records of '{}' in ({}, {}]{}\n"
                  "The SHA-256 of its manifest is {}\n{}\n{}\n",
                  check.folder, head.files, head.records, printable(head.dataset),
                  format_instant(head.from), format_instant(head.to),
                  revision.empty() ? "" : ", with late records at revision " + revision, sum,
                  head.signer.empty()
                      ? "It is not signed."
                      : fmt::format("It is signed by {}{}", head.signer,
                                    key ? ", the key given." : "; --key checks whose key that is."),
                  describe(stored)));
}

}  // namespace freezeframe
