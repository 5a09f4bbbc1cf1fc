#pragma once

#include <map>

#include "directory/publication.h"

namespace lh {

// Asks the seats that held a descriptor whether it is still the one that they hold. It sends no
// Put, so it changes nothing. It starts at once, and destroying it ends it.
class DescriptorCheck {
 public:
  // Sure seats that must show it. One that is not sure counts as half.
  static constexpr std::size_t kWitnesses = 2;

  // `patience` is for one answer, after which it asks one more seat if the network is calm.
  DescriptorCheck(const PublicationContext& context, const SavedPublication& saved,
                  Duration patience);

  // Once. False if a seat shows another or none, or too few answer.
  Callback<bool> on_done;

 private:
  void step(std::size_t more);
  void ask(const NodeId& seat);
  void take(const NodeId& seat, const std::optional<Bytes>& bytes);
  void finish(bool held);

  const PublicationContext& context_;
  const Digest digest_;
  const Duration patience_;
  std::size_t retries_left_;
  wire::AuditDescriptor request_;
  Seating seating_;
  // The next is at the back.
  std::vector<NodeId> unasked_;
  std::map<NodeId, std::unique_ptr<Courier>> asking_;
  std::size_t half_votes_ = 0;
  Timer timer_;
};

}  // namespace lh
